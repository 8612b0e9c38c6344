//! Alerts when a vehicle leaves the service area. The state is JSON too.

use json_guests::{emit_alert, read_state, update_digest, write_state};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The corners, as latitude and longitude.
const SERVICE_AREA: [(f64, f64); 6] = [
    (44.0, 0.0),
    (50.0, -2.0),
    (56.0, 0.0),
    (56.0, 16.0),
    (50.0, 19.0),
    (44.0, 16.0),
];

#[derive(Deserialize)]
struct Report {
    time: u64,
    lat: f64,
    lon: f64,
    sent_at: i64,
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    digest: u64,
    is_outside: bool,
}

pawl::export_callbacks! {
    on_message() = check_position;
}

fn is_in_service_area(lat: f64, lon: f64) -> bool {
    let edges = SERVICE_AREA.iter().zip(SERVICE_AREA.iter().cycle().skip(1));
    let crossings = edges.filter(|(start, end)| {
        (start.0 > lat) != (end.0 > lat)
            && lon < start.1 + (end.1 - start.1) * (lat - start.0) / (end.0 - start.0)
    });
    crossings.count() % 2 == 1
}

fn check_position() {
    let message: Value = serde_json::from_slice(&pawl::read_input()).expect("invalid JSON");
    if message.get("lat").is_none() {
        return; // The device has no position fix.
    }
    let report = Report::deserialize(&message).expect("invalid report");
    let mut state: State = read_state()
        .map(|bytes| serde_json::from_slice(&bytes).expect("invalid state"))
        .unwrap_or_default();
    update_digest(&mut state.digest, report.time);
    let is_outside = !is_in_service_area(report.lat, report.lon);
    if is_outside && !state.is_outside {
        emit_alert(
            &serde_json::json!({"alert": "left_service_area", "time": report.time}),
            report.sent_at,
        );
    }
    state.is_outside = is_outside;
    write_state(&serde_json::to_vec(&state).unwrap());
}
