//! The `NAME=VALUE` arguments of an example.

use std::{collections::BTreeMap, env};

pub fn parse_options(
    defaults: &[(&'static str, &str)],
) -> Result<BTreeMap<&'static str, String>, String> {
    let mut options: BTreeMap<_, _> =
        defaults.iter().map(|&(name, value)| (name, value.into())).collect();
    for argument in env::args().skip(1) {
        let (name, value) = argument.split_once('=').ok_or("expected NAME=VALUE")?;
        *options.get_mut(name).ok_or(format!("unknown option {name}"))? = value.into();
    }
    Ok(options)
}
