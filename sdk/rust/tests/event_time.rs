#![cfg(feature = "serde")]

use pawl::event_time::{
    Event, Rejection, ReorderBuffer, Rules, TumblingWindows, Watermark, Window,
};
use std::collections::BTreeMap;
use std::iter::from_fn;

const NOW_MILLIS: i64 = 1_000_000;
const RULES: Rules = Rules {
    max_delay_millis: 30,
    max_future_millis: 100,
};

#[test]
fn rejects_events_just_past_either_limit() {
    let mut watermark = Watermark::default();
    let mut accept_event = |millis| watermark.accept_event(&RULES, NOW_MILLIS, millis);

    assert_eq!(accept_event(500), Ok(()));
    assert_eq!(accept_event(469), Err(Rejection::Late));
    assert_eq!(accept_event(NOW_MILLIS + 101), Err(Rejection::Future));
    assert_eq!(accept_event(470), Ok(()));
}

#[test]
fn fast_clock_makes_no_punctual_event_late() {
    let mut watermark = Watermark::default();

    assert_eq!(
        watermark.accept_event(&RULES, NOW_MILLIS, NOW_MILLIS + 100),
        Ok(())
    );

    assert_eq!(watermark.millis(), NOW_MILLIS - 30);
}

#[test]
fn extreme_times_and_rules_do_not_overflow() {
    let rules = Rules {
        max_delay_millis: u64::MAX,
        max_future_millis: u64::MAX,
    };
    let mut watermark = Watermark::default();
    let mut windows = TumblingWindows::<u32, 60>::default();

    for millis in [i64::MAX, i64::MIN] {
        assert_eq!(watermark.accept_event(&rules, NOW_MILLIS, millis), Ok(()));
        *windows.get_or_open(millis) += 1;
        assert_eq!(windows.pop_closed(watermark), None);
    }
}

#[test]
fn full_buffer_releases_its_oldest_event_early() {
    let mut buffer = ReorderBuffer::<(), 2>::default();
    for millis in [12, 10, 11] {
        buffer.insert(&RULES, NOW_MILLIS, millis, ()).unwrap();
    }

    assert_eq!(buffer.pop_ready().map(|event| event.time_millis), Some(10));
    assert_eq!(buffer.pop_ready(), None);
    assert_eq!(
        buffer.insert(&RULES, NOW_MILLIS, 9, ()),
        Err(Rejection::Late)
    );
}

#[test]
fn window_closes_when_the_watermark_reaches_its_end() {
    let mut windows = TumblingWindows::<u32, 60>::default();
    let mut watermark = Watermark::default();
    *windows.get_or_open(-1) += 1;

    watermark.advance_to(-1);
    assert_eq!(windows.pop_closed(watermark), None);
    watermark.advance_to(0);
    assert_eq!(
        windows.pop_closed(watermark),
        Some(Window {
            start_millis: -60,
            end_millis: 0,
            value: 1
        })
    );
}

#[test]
#[should_panic(expected = "the windows before 60 are closed")]
fn closed_window_never_opens_again() {
    let mut windows = TumblingWindows::<u32, 60>::default();
    let mut watermark = Watermark::default();
    windows.get_or_open(0);
    watermark.advance_to(60);
    windows.pop_closed(watermark);

    windows.get_or_open(59);
}

#[test]
fn random_arrivals_give_the_results_of_a_stable_sort() {
    for seed in 1..=200_u64 {
        let mut random_state = seed;
        let mut buffer = ReorderBuffer::<i64, 12>::default();
        let mut windows = TumblingWindows::<u32, 25>::default();
        let (mut accepted, mut released, mut counts) = (Vec::new(), Vec::new(), Vec::new());
        for ordinal in 0..=300 {
            random_state = random_state
                .wrapping_mul(6_364_136_223_846_793_005)
                .wrapping_add(1);
            let time_millis = 2 * ordinal - 100 - ((random_state >> 33) % seed) as i64;
            if buffer
                .insert(&RULES, NOW_MILLIS, time_millis, ordinal)
                .is_ok()
            {
                accepted.push(Event {
                    time_millis,
                    value: ordinal,
                });
            }
            if ordinal == 300 {
                buffer.advance_to(NOW_MILLIS);
            }
            while let Some(event) = buffer.pop_ready() {
                *windows.get_or_open(event.time_millis) += 1;
                released.push(event);
            }
            let closed = from_fn(|| windows.pop_closed(buffer.watermark()));
            counts.extend(closed.map(|window| (window.start_millis, window.value)));
            assert!(accepted.len() - released.len() <= 12, "seed {seed}");
        }

        accepted.sort_by_key(|event| event.time_millis);
        let mut expected_counts = BTreeMap::new();
        for event in &accepted {
            *expected_counts
                .entry(event.time_millis.div_euclid(25) * 25)
                .or_insert(0) += 1;
        }
        assert_eq!(released, accepted, "seed {seed}");
        assert_eq!(counts, Vec::from_iter(expected_counts), "seed {seed}");
        assert!(seed > 20 || accepted.len() == 301, "seed {seed}");
    }
}
