//! Accumulates the wear of each part, and proposes a service when a fault concerns one. The state is JSON.

use crate::{round, Context, Random, Report};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A part's name, its life in kilometers, and the prefix of its fault codes.
const PARTS: [(&str, f64, &str); 7] = [
    ("air_filter", 40_000.0, "P01"),
    ("brake_pads", 60_000.0, "C"),
    ("coolant", 120_000.0, "P02"),
    ("engine_oil", 30_000.0, "P05"),
    ("gearbox_oil", 150_000.0, "P07"),
    ("injectors", 200_000.0, "P03"),
    ("particle_filter", 180_000.0, "P04"),
];

#[derive(Serialize, Deserialize)]
struct Part {
    wear: f64,
    fault_count: u32,
    serviced_at_km: f64,
}

#[derive(Serialize, Deserialize)]
struct State {
    checksum: u64,
    odometer_km: f64,
    parts: BTreeMap<String, Part>,
}

#[derive(Serialize)]
struct Proposal {
    reason: String,
    due_parts: Vec<String>,
}

fn create_state(report: &Report) -> State {
    let mut random = Random(report.id);
    let odometer_km = report.engine.odometer_km;
    let mut create_part = |life_km: f64| {
        let wear = round(random.draw(0.0, 0.9), 6);
        Part {
            wear,
            fault_count: 0,
            serviced_at_km: round((odometer_km - wear * life_km).max(0.0), 1),
        }
    };
    let parts = PARTS
        .iter()
        .map(|(name, life_km, _)| (name.to_string(), create_part(*life_km)))
        .collect();
    State {
        checksum: 0,
        odometer_km,
        parts,
    }
}

pub fn on_message(context: &mut Context) {
    let report: Report = context.parse_input();
    let mut state = context.load_json().unwrap_or_else(|| create_state(&report));
    context.update_checksum(&mut state.checksum, report.id);

    let engine = &report.engine;
    let km = (engine.odometer_km - state.odometer_km).max(0.0);
    state.odometer_km = engine.odometer_km;
    let rated_rpm = context.get_setting(1_400, 1_800) as f64;
    let stress = 1.0
        + (f64::from(engine.rpm) / rated_rpm - 1.0).max(0.0)
        + (engine.coolant_c - 90.0).max(0.0) / 20.0;

    let mut reasons = Vec::new();
    for (name, life_km, code_prefix) in PARTS {
        let part = state.parts.get_mut(name).expect("the state lacks a part");
        part.wear = round(part.wear + km * stress / life_km, 6);
        if part.wear >= 1.0 {
            *part = Part {
                wear: 0.0,
                fault_count: 0,
                serviced_at_km: engine.odometer_km,
            };
        }
        for fault in report
            .faults
            .iter()
            .filter(|fault| fault.starts_with(code_prefix))
        {
            part.fault_count += 1;
            if let Some((code, text)) = fault.split_once(" sev=3 ") {
                reasons.push(format!("{} ({code}: {text})", name.replace('_', " ")));
            }
        }
    }
    if !reasons.is_empty() {
        let mut parts: Vec<_> = state.parts.iter().collect();
        parts.sort_by(|first, second| second.1.wear.total_cmp(&first.1.wear));
        let due_parts = parts
            .iter()
            .take(3)
            .map(|(name, part)| format!("{name} {:.0}%", part.wear * 100.0))
            .collect();
        context.emit(
            Proposal {
                reason: reasons.join("; "),
                due_parts,
            },
            &report.trace,
        );
    }
    context.save_json(&state);
}
