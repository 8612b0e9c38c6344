//! Replaces the example in bin/test-sdks. Its initializers take more fuel than a callback has.

use std::hint::black_box;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::OnceLock;

static CONFIG: OnceLock<Vec<u8>> = OnceLock::new();
static STEP_COUNT: AtomicU32 = AtomicU32::new(0);

#[used]
#[link_section = ".init_array"]
static CONSTRUCTOR: extern "C" fn() = count_steps;

pawl::export_callbacks! {
    initialize() = load_config;
    on_message() = check_steps;
    on_upgrade(previous_state_version) = convert_state;
}

pawl::export_state_version!(3, oldest = 1);

fn convert_state(_previous_state_version: i32) {}

fn load_config() {
    CONFIG.set(pawl::read_config()).unwrap();
    count_steps();
}

extern "C" fn count_steps() {
    for _ in 0..1_500_000 {
        STEP_COUNT.fetch_add(black_box(1), Relaxed);
    }
}

fn check_steps() {
    assert_eq!(STEP_COUNT.load(Relaxed), 3_000_000);
    pawl::emit(CONFIG.get().unwrap());
    pawl::send("sink", "total", "sent");
}
