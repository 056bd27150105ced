mod failures;
mod fixture;
mod masks;
mod offline;
mod oracle;
mod recipe;
mod spec;
mod theory;
