//! Summarizes a trip when the ignition goes off. A derived struct with a map of further fields as
//! input, and a `bincode` state.

use json_guests::{emit_alert, read_state, update_digest, write_state};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::HashMap;

#[derive(Deserialize)]
struct Report {
    time: u64,
    lat: f64,
    lon: f64,
    speed_kph: u32,
    odometer_m: i64,
    ignition: bool,
    sent_at: i64,
    /// Fields that only some devices send.
    #[serde(flatten)]
    extra: HashMap<String, Value>,
}

#[derive(Serialize, Deserialize)]
struct Trip {
    start_odometer_m: i64,
    max_speed_kph: u32,
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    digest: u64,
    last_position: (f64, f64),
    trip: Option<Trip>,
}

#[derive(Serialize)]
#[serde(tag = "alert", rename = "trip_ended")]
struct TripEnded {
    distance_m: i64,
    max_speed_kph: u32,
}

pawl::export_callbacks! {
    on_message() = track_trip;
}

fn track_trip() {
    let report: Report = serde_json::from_slice(&pawl::read_input()).expect("invalid report");
    if let Some(code) = report.extra.get("fault_code") {
        pawl::log(&format!("fault code {code}"));
    }
    let mut state: State = read_state()
        .map(|bytes| bincode::deserialize(&bytes).expect("invalid state"))
        .unwrap_or_default();
    update_digest(&mut state.digest, report.time);
    state.last_position = (report.lat, report.lon);
    if report.ignition {
        let trip = state.trip.get_or_insert(Trip {
            start_odometer_m: report.odometer_m,
            max_speed_kph: 0,
        });
        trip.max_speed_kph = trip.max_speed_kph.max(report.speed_kph);
    } else if let Some(trip) = state.trip.take() {
        let distance_m = report.odometer_m - trip.start_odometer_m;
        emit_alert(
            &TripEnded {
                distance_m,
                max_speed_kph: trip.max_speed_kph,
            },
            report.sent_at,
        );
    }
    write_state(&bincode::serialize(&state).unwrap());
}
