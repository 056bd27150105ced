mod factors;
mod fixture;
mod lossless;
mod malformed;
mod sizes;
