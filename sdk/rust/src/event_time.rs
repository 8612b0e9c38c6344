//! Processes a key's events by the time at which they happened, in whatever order they arrive.
//!
//! These types are plain values that call nothing of the host: keep them in the typed state. Times
//! are milliseconds since the Unix epoch.

use crate::schema::format_constant;
use serde::{Deserialize, Serialize, Serializer};
use std::collections::{BTreeMap, VecDeque};
use std::fmt;

/// Which events a [`Watermark`] accepts. They are not stored, so a configuration may change them.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Rules {
    /// How much older than the newest event another may be, and still be put in order.
    pub max_delay_millis: u64,
    /// How far an event may be ahead of the callback's time.
    pub max_future_millis: u64,
}

/// Why an event was not accepted. Nothing has changed, and the caller decides what to do with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// The event precedes the watermark.
    Late,
    /// The event is more than [`Rules::max_future_millis`] ahead of the callback's time.
    Future,
}

impl fmt::Display for Rejection {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Rejection::Late => "late",
            Rejection::Future => "future",
        })
    }
}

impl std::error::Error for Rejection {}

/// The time before which a key accepts no more events. It never decreases.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Watermark {
    millis: i64,
}

impl Default for Watermark {
    fn default() -> Self {
        Watermark { millis: i64::MIN }
    }
}

impl Watermark {
    /// Returns the watermark's time, which is `i64::MIN` before the first event.
    pub fn millis(self) -> i64 {
        self.millis
    }

    /// Accepts an event, and rises to [`Rules::max_delay_millis`] before it. An event that is ahead
    /// of `now_millis` counts as that time, so a fast clock makes no punctual event late.
    pub fn accept_event(
        &mut self,
        rules: &Rules,
        now_millis: i64,
        event_millis: i64,
    ) -> Result<(), Rejection> {
        if event_millis > now_millis.saturating_add_unsigned(rules.max_future_millis) {
            return Err(Rejection::Future);
        }
        if event_millis < self.millis {
            return Err(Rejection::Late);
        }
        let trusted_millis = event_millis.min(now_millis);
        self.advance_to(trusted_millis.saturating_sub_unsigned(rules.max_delay_millis));
        Ok(())
    }

    /// Rises to `millis` with no event, such as in the timer of a key that has become idle.
    pub fn advance_to(&mut self, millis: i64) {
        self.millis = self.millis.max(millis);
    }
}

/// A value, and when it happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event<T> {
    pub time_millis: i64,
    pub value: T,
}

/// Holds events until its watermark reaches them, and then returns them in order of time. Events of
/// the same time keep their order of arrival.
///
/// At most `CAPACITY` events wait. With more, the watermark rises early, so the state stays bounded
/// and no accepted event is dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReorderBuffer<T, const CAPACITY: usize = 256> {
    watermark: Watermark,
    events: VecDeque<Event<T>>,
}

impl<T, const CAPACITY: usize> Default for ReorderBuffer<T, CAPACITY> {
    fn default() -> Self {
        ReorderBuffer {
            watermark: Watermark::default(),
            events: VecDeque::new(),
        }
    }
}

impl<T, const CAPACITY: usize> ReorderBuffer<T, CAPACITY> {
    /// Adds an event, if [`Watermark::accept_event`] does. Then call [`Self::pop_ready`].
    pub fn insert(
        &mut self,
        rules: &Rules,
        now_millis: i64,
        time_millis: i64,
        value: T,
    ) -> Result<(), Rejection> {
        self.watermark
            .accept_event(rules, now_millis, time_millis)?;
        let index = self
            .events
            .partition_point(|event| event.time_millis <= time_millis);
        self.events.insert(index, Event { time_millis, value });
        if let Some(excess) = self.events.iter().nth_back(CAPACITY) {
            self.watermark.advance_to(excess.time_millis);
        }
        Ok(())
    }

    /// Removes the oldest event, if the watermark has reached it.
    pub fn pop_ready(&mut self) -> Option<Event<T>> {
        if self.events.front()?.time_millis > self.watermark.millis {
            return None;
        }
        self.events.pop_front()
    }

    /// Makes the events up to `millis` ready; see [`Watermark::advance_to`].
    pub fn advance_to(&mut self, millis: i64) {
        self.watermark.advance_to(millis);
    }

    pub fn watermark(&self) -> Watermark {
        self.watermark
    }
}

/// The aggregate of the events from `start_millis` up to, but not including, `end_millis`.
#[derive(Clone, Debug, PartialEq)]
pub struct Window<A> {
    pub start_millis: i64,
    pub end_millis: i64,
    pub value: A,
}

/// One aggregate for each interval of `SIZE_MILLIS` that has an event, counted from the Unix epoch.
///
/// The size is part of the state's schema, so another one needs a new state version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TumblingWindows<A, const SIZE_MILLIS: i64> {
    #[serde(serialize_with = "serialize_with_size::<_, SIZE_MILLIS>")]
    closed_until: Watermark,
    values_by_start: BTreeMap<i64, A>,
}

/// Names the size in a newtype, which adds nothing to bincode or JSON.
#[inline(always)]
fn serialize_with_size<S: Serializer, const SIZE_MILLIS: i64>(
    watermark: &Watermark,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let name = const {
        match std::str::from_utf8(&const { format_constant(SIZE_MILLIS) }) {
            Ok(name) => name,
            Err(_) => unreachable!(),
        }
    };
    serializer.serialize_newtype_struct(name, watermark)
}

impl<A: Default, const SIZE_MILLIS: i64> TumblingWindows<A, SIZE_MILLIS> {
    /// Returns the aggregate for an event, which is the default value at first.
    ///
    /// Panics if this window or a later one has been popped. That cannot happen to an event that the
    /// watermark has just accepted, nor if a buffer's ready events are added before any pop.
    pub fn get_or_open(&mut self, time_millis: i64) -> &mut A {
        const { assert!(SIZE_MILLIS > 0, "SIZE_MILLIS must be positive") };
        let closed_millis = self.closed_until.millis;
        assert!(
            time_millis >= closed_millis,
            "time_millis is {time_millis}, but the windows before {closed_millis} are closed"
        );
        let start_millis = time_millis.saturating_sub(time_millis.rem_euclid(SIZE_MILLIS));
        self.values_by_start.entry(start_millis).or_default()
    }

    /// Removes the oldest window, if `watermark` has reached its end.
    pub fn pop_closed(&mut self, watermark: Watermark) -> Option<Window<A>> {
        let oldest = self.values_by_start.first_entry()?;
        let start_millis = *oldest.key();
        let end_millis = start_millis.checked_add(SIZE_MILLIS)?;
        if end_millis > watermark.millis {
            return None;
        }
        self.closed_until.advance_to(end_millis);
        Some(Window {
            start_millis,
            end_millis,
            value: oldest.remove(),
        })
    }
}
