#![cfg(feature = "serde")]

use pawl::event_time::TumblingWindows;
use pawl::state::{decode, encode};
use serde::{de::DeserializeOwned, Deserialize, Serialize};
use std::collections::HashMap;
use std::panic::catch_unwind;

macro_rules! declare_types {
    ($($item:item)+) => {
        $(#[derive(Debug, Default, PartialEq, Serialize, Deserialize)] $item)+
    };
}

declare_types! {
    struct Tank { liters: u32, trip_count: u32 }
    struct RenamedTank { liters: u32, trip_count: u32 }
    struct SwappedTank { trip_count: u32, liters: u32 }
    struct FloatTank { liters: f32, trip_count: u32 }
    struct MilliliterTank { milliliters: u32, trip_count: u32 }
    struct ExtendedTank { liters: u32, trip_count: u32, odometer: u128 }
    enum Mode { #[default] Parked, Driving(u32) }
    enum SwappedMode { Driving(u32), #[default] Parked }
    enum InsertedMode { #[default] Parked, Towed(u32), Driving(u32) }
    enum Door { #[default] Closed, Open }
    enum SwappedDoor { Open, #[default] Closed }
    enum AppendedMode { #[default] Parked, Driving(u32), Towed }
    struct Crew { size: u8, #[serde(default, skip_serializing_if = "Option::is_none")] driver: Option<u8> }
    #[serde(tag = "kind")] enum TaggedMode { #[default] Parked }
    #[serde(untagged)] enum UntaggedMode { #[default] Parked, Driving(u32) }
}

const TANK: Tank = Tank {
    liters: 80,
    trip_count: 3,
};

fn is_decoded_as<T: Serialize + DeserializeOwned + Default>(
    value: &(impl Serialize + DeserializeOwned),
) -> bool {
    decode::<T>(&encode(value)).is_ok()
}

#[test]
fn refuses_another_schema() {
    assert!(!is_decoded_as::<SwappedTank>(&TANK));
    assert!(!is_decoded_as::<FloatTank>(&TANK));
    assert!(!is_decoded_as::<MilliliterTank>(&TANK));
    assert!(!is_decoded_as::<ExtendedTank>(&TANK));
    assert!(!is_decoded_as::<u64>(&TANK));
    assert!(!is_decoded_as::<Vec<Option<SwappedTank>>>(&vec![
        Some(TANK),
        Some(TANK)
    ]));
    assert!(!is_decoded_as::<HashMap<i32, u32>>(&HashMap::from([(
        1u32, 2i32
    )])));
    assert!(!is_decoded_as::<SwappedMode>(&Mode::Driving(7)));
    assert!(!is_decoded_as::<Vec<SwappedDoor>>(&vec![
        Door::Open,
        Door::Closed
    ]));
    assert!(!is_decoded_as::<InsertedMode>(&Mode::Driving(7)));
}

#[test]
fn refuses_another_window_size() {
    let mut hours = TumblingWindows::<u32, 3_600_000>::default();
    *hours.get_or_open(5) += 1;

    assert!(is_decoded_as::<TumblingWindows<u32, 3_600_000>>(&hours));
    assert!(!is_decoded_as::<TumblingWindows<u32, 900_000>>(&hours));
    assert!(!is_decoded_as::<
        TumblingWindows<u32, { 3_600_000 + (1 << 32) }>,
    >(&hours));
}

#[test]
fn decodes_windows_that_were_stored_without_their_size() {
    #[derive(Default, Serialize, Deserialize)]
    struct EarlierWindows {
        closed_until: pawl::event_time::Watermark,
        values_by_start: HashMap<i64, u32>,
    }
    let mut earlier = EarlierWindows::default();
    earlier.values_by_start.insert(0, 7);

    let mut windows: TumblingWindows<u32, 60_000> = decode(&encode(&earlier)).unwrap();
    assert_eq!(*windows.get_or_open(5), 7);
}

#[test]
fn refuses_to_encode_what_it_cannot_decode() {
    let create_crew = |driver| Crew { size: 1, driver };

    assert!(is_decoded_as::<Crew>(&create_crew(Some(2))));
    assert!(catch_unwind(|| encode(&create_crew(None))).is_err());
    assert!(catch_unwind(|| encode(&TaggedMode::Parked)).is_err());
    assert!(catch_unwind(|| encode(&UntaggedMode::Driving(7))).is_err());
}

#[test]
fn accepts_changes_that_reinterpret_no_byte() {
    assert!(is_decoded_as::<RenamedTank>(&TANK));
    assert_eq!(
        decode(&encode(&Mode::Driving(7))),
        Ok(AppendedMode::Driving(7))
    );
}

#[test]
fn decodes_a_map_in_any_order() {
    let create_mode = |key| {
        if key % 3 == 0 {
            Mode::Parked
        } else {
            Mode::Driving(key)
        }
    };
    let modes: HashMap<u32, Mode> = (0..100).map(|key| (key, create_mode(key))).collect();

    assert_eq!(decode(&encode(&modes)), Ok(modes));
}

#[test]
fn decodes_stored_states() {
    let without_hash = [80, 0, 0, 0, 3, 0, 0, 0];
    let hash = [211, 215, 55, 25, 187, 84, 134, 230];
    let with_hash = [without_hash, hash, *b"\xffschema\x01"].concat();

    assert_eq!(decode(&without_hash), Ok(TANK));
    assert_eq!(encode(&TANK), with_hash);
    assert_eq!(decode(&[]), Ok(Tank::default()));
    assert!(encode(&()).is_empty());
}
