//! A progress bar on standard error, if that is a terminal.

use std::{
    io::{self, IsTerminal},
    sync::{Arc, Mutex},
};

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use mergemesh_client::ProgressCallback;

const TEMPLATE: &str =
    "{wide_bar} {decimal_bytes} / {decimal_total_bytes}, {decimal_bytes_per_sec}, {eta} left";

pub fn create_progress_callback() -> Option<ProgressCallback> {
    let current_bar = Mutex::new(None);
    let update_bar = move |position, size| {
        let mut current_bar = current_bar.lock().unwrap();
        if position >= size {
            // Dropping a bar erases it.
            *current_bar = None;
            return;
        }
        let bar = current_bar.get_or_insert_with(|| {
            let style = ProgressStyle::with_template(TEMPLATE).expect("the template is valid");
            let bar = ProgressBar::hidden().with_style(style).with_position(position);
            // The bytes that a resumed download already has do not count toward the rate.
            bar.tick();
            bar.reset_eta();
            bar.set_draw_target(ProgressDrawTarget::stderr());
            bar
        });
        bar.update(|state| {
            state.set_len(size);
            state.set_pos(position);
        });
    };
    io::stderr().is_terminal().then(|| Arc::new(update_bar) as ProgressCallback)
}
