//! The first stage. It puts a vehicle's reports in order, emits its trips and its top speed in each
//! hour, and tells depots when it arrives and leaves.

mod geofence;

use pawl::event_time::{ReorderBuffer, Rules, TumblingWindows};
use pawl::state;
use serde::{Deserialize, Serialize};
use serde_json::json;

const HOUR_MILLIS: i64 = 3_600_000;
const RULES: Rules = Rules {
    max_delay_millis: 300_000,
    max_future_millis: 60_000,
};
const IDLE_TIMER_ID: i32 = 1;
const IDLE_TIMEOUT_MILLIS: i64 = 2 * HOUR_MILLIS;

pawl::export_callbacks! {
    initialize() = geofence::load_depots;
    on_message() = add_report;
    on_timer(id) = flush_idle_vehicle;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Report {
    time_millis: i64,
    longitude: f64,
    latitude: f64,
    speed_kph: u16,
    odometer_meters: i64,
    ignition: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Vehicle {
    trip_start: Option<Report>,
    depot: Option<String>,
    top_speeds: TumblingWindows<u16, HOUR_MILLIS>,
    reports: ReorderBuffer<Report>,
}

fn add_report() {
    let report: Report = serde_json::from_slice(&pawl::read_input()).expect("invalid report");
    let (now_millis, time_millis) = (pawl::now_millis(), report.time_millis);
    state::update(|vehicle: &mut Vehicle| {
        match vehicle
            .reports
            .insert(&RULES, now_millis, time_millis, report)
        {
            Ok(()) => {
                vehicle.process_ready_reports();
                pawl::set_timer(IDLE_TIMER_ID, now_millis + IDLE_TIMEOUT_MILLIS);
            }
            Err(rejection) => {
                emit_json(json!({"type": rejection.to_string(), "time_millis": time_millis}));
            }
        }
    });
}

/// No report moves the watermark of a silent vehicle, so the time that has passed does.
fn flush_idle_vehicle(_id: i32) {
    state::update(|vehicle: &mut Vehicle| {
        let watermark_millis = vehicle.reports.watermark().millis();
        vehicle
            .reports
            .advance_to(watermark_millis + IDLE_TIMEOUT_MILLIS);
        vehicle.process_ready_reports();
    });
}

impl Vehicle {
    fn process_ready_reports(&mut self) {
        while let Some(event) = self.reports.pop_ready() {
            self.track_trip(event.value);
            self.track_depot(event.value);
            let top_speed = self.top_speeds.get_or_open(event.time_millis);
            *top_speed = event.value.speed_kph.max(*top_speed);
        }
        while let Some(hour) = self.top_speeds.pop_closed(self.reports.watermark()) {
            emit_json(json!({
                "type": "hour",
                "start_millis": hour.start_millis,
                "top_speed_kph": hour.value,
            }));
        }
    }

    fn track_trip(&mut self, report: Report) {
        if report.ignition {
            self.trip_start.get_or_insert(report);
        } else if let Some(start) = self.trip_start.take() {
            emit_json(json!({
                "type": "trip",
                "start_millis": start.time_millis,
                "end_millis": report.time_millis,
                "meters": report.odometer_meters - start.odometer_meters,
            }));
        }
    }

    fn track_depot(&mut self, report: Report) {
        let depot = geofence::find_depot([report.longitude, report.latitude]);
        if depot == self.depot.as_deref() {
            return;
        }
        if let Some(previous) = &self.depot {
            pawl::send("depots", previous, "left");
        }
        if let Some(current) = depot {
            pawl::send("depots", current, "arrived");
        }
        self.depot = depot.map(String::from);
    }
}

fn emit_json(value: serde_json::Value) {
    pawl::emit(value.to_string());
}
