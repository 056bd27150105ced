mod canonical;
mod errors;
mod fixture;
mod fuzz;
