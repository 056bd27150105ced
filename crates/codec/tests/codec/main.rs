mod chains;
mod early;
mod factors;
mod fixture;
mod format_1;
mod lossless;
mod malformed;
mod sizes;
