//! Charges for distance by road and zone, and issues a receipt when the road changes. The state is JSON.

use crate::{get_distance_meters, parse_time, round, Context, Random, Report};
use serde::{Deserialize, Serialize};

const RECEIPT_COUNT: usize = 6;

/// A zone's name, center, radius in meters, and cents per kilometer.
const ZONES: [(&str, (f64, f64), f64, f64); 5] = [
    ("center", (53.405, -2.985), 2_500.0, 45.0),
    ("port", (53.455, -3.015), 3_000.0, 30.0),
    ("airport", (53.337, -2.855), 3_500.0, 25.0),
    ("tunnel", (53.395, -3.030), 1_500.0, 80.0),
    ("ring", (53.410, -2.930), 7_000.0, 12.0),
];

#[derive(Serialize, Deserialize, Clone)]
struct Receipt {
    road: String,
    started_at: i64,
    km: f64,
    cents: f64,
    zones: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct State {
    checksum: u64,
    position: (f64, f64),
    open: Receipt,
    receipts: Vec<Receipt>,
}

fn open_receipt(report: &Report) -> Receipt {
    let road = report
        .road
        .as_ref()
        .map_or("unknown", |road| &road.name)
        .to_owned();
    Receipt {
        road,
        started_at: parse_time(&report.time),
        km: 0.0,
        cents: 0.0,
        zones: Vec::new(),
    }
}

fn create_state(report: &Report) -> State {
    let mut random = Random(report.id);
    let open = open_receipt(report);
    let create_receipt = |index: usize| Receipt {
        road: format!("A{:.0} Bypass", random.draw(50.0, 600.0)),
        started_at: open.started_at - 200 * (RECEIPT_COUNT - index) as i64,
        km: round(random.draw(1.0, 4.0), 3),
        cents: round(random.draw(5.0, 90.0), 2),
        zones: vec![ZONES[index % ZONES.len()].0.to_owned()],
    };
    let receipts = (0..RECEIPT_COUNT).map(create_receipt).collect();
    State {
        checksum: 0,
        position: (report.position.lat, report.position.lon),
        open,
        receipts,
    }
}

pub fn on_message(context: &mut Context) {
    let report: Report = context.parse_input();
    let mut state = context.load_json().unwrap_or_else(|| create_state(&report));
    context.update_checksum(&mut state.checksum, report.id);

    let position = (report.position.lat, report.position.lon);
    let km =
        get_distance_meters(std::mem::replace(&mut state.position, position), position) / 1000.0;
    let next = open_receipt(&report);
    let is_peak = matches!(next.started_at / 3600 % 24, 7..=9 | 16..=18);
    let mut cents_per_km = context.get_setting(3, 9) as f64;
    for (name, center, radius_meters, zone_cents) in ZONES {
        if get_distance_meters(center, position) <= radius_meters {
            cents_per_km += if is_peak {
                zone_cents * 1.5
            } else {
                zone_cents
            };
            if !state.open.zones.iter().any(|zone| zone == name) {
                state.open.zones.push(name.to_owned());
                state.open.zones.sort();
            }
        }
    }
    state.open.km = round(state.open.km + km, 3);
    state.open.cents = round(state.open.cents + km * cents_per_km, 2);

    if !next.road.eq_ignore_ascii_case(&state.open.road) {
        let closed = std::mem::replace(&mut state.open, next);
        state.receipts.remove(0);
        state.receipts.push(closed.clone());
        let total_cents: f64 = state.receipts.iter().map(|receipt| receipt.cents).sum();
        context.emit(
            (closed, format!("{:.2} GBP recently", total_cents / 100.0)),
            &report.trace,
        );
    }
    context.save_json(&state);
}
