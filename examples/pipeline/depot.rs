//! The second stage. It counts the vehicles in a depot, and emits each new count.

use serde::{Deserialize, Serialize};

pawl::export_callbacks! {
    on_message() = count_vehicle;
}

#[derive(Default, Serialize, Deserialize)]
struct Depot {
    vehicle_count: i64,
    arrival_count: u64,
}

fn count_vehicle() {
    pawl::state::update(|depot: &mut Depot| {
        match pawl::read_input().as_slice() {
            b"arrived" => {
                depot.vehicle_count += 1;
                depot.arrival_count += 1;
            }
            b"left" => depot.vehicle_count -= 1,
            _ => panic!("the payload is neither 'arrived' nor 'left'"),
        }
        pawl::emit(serde_json::to_vec(depot).expect("a depot is valid JSON"));
    });
}
