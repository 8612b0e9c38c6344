//! A guest of GuestBenchmark, which does the same as rule.js.

// Like the other guests, it parses fields that it does not use.
#![allow(dead_code)]

use pawl::state;
use serde::{Deserialize, Serialize};
use std::sync::Mutex;

pawl::export_callbacks! {
    initialize() = load_fences;
    on_message() = check_speed;
}

#[derive(Deserialize)]
struct Report {
    time: i64,
    lat: f64,
    lon: f64,
    speed_kph: u32,
    heading: u32,
    fuel_l: f64,
    ignition: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Totals {
    count: u64,
    max_speed_kph: u32,
}

#[derive(Default, Deserialize)]
struct Fences {
    features: Vec<Feature>,
}

#[derive(Deserialize)]
struct Feature {
    geometry: Polygon,
}

#[derive(Deserialize)]
struct Polygon {
    coordinates: Vec<Vec<[f64; 2]>>,
}

static FENCES: Mutex<Vec<Feature>> = Mutex::new(Vec::new());

fn decode_unless_empty<'a, T: Default + Deserialize<'a>>(text: &'a [u8]) -> T {
    if text.is_empty() {
        return T::default();
    }
    serde_json::from_slice(text).unwrap()
}

fn load_fences() {
    *FENCES.lock().unwrap() = decode_unless_empty::<Fences>(&pawl::read_config()).features;
}

fn check_speed() {
    let report: Report = serde_json::from_slice(&pawl::read_input()).unwrap();
    let mut text = vec![0; state::size()];
    state::read(0, &mut text);
    let mut totals: Totals = decode_unless_empty(&text);
    totals.count += 1;
    totals.max_speed_kph = totals.max_speed_kph.max(report.speed_kph);
    text = serde_json::to_vec(&totals).unwrap();
    state::resize(text.len());
    state::write(0, &text);
    if report.speed_kph > 198 {
        let count = FENCES.lock().unwrap().len();
        pawl::emit(format!(r#"{{"alert":"speeding","fence_count":{count}}}"#));
    }
}
