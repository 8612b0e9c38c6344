//! The Pawl guest interface for Rust. Build a `cdylib` for `wasm32-unknown-unknown` or
//! `wasm32-wasip1`.
//!
//! Only the [`state`] survives a callback: linear memory and statics start from the module's
//! image every time. A panic or trap discards all effects of the callback and records a dead
//! letter.
//!
//! The feature `serde` adds typed state, and the module `event_time`.

#[cfg(feature = "serde")]
pub mod event_time;
#[cfg(feature = "serde")]
mod schema;
pub mod state;

/// The largest key, in bytes.
pub const MAX_KEY_SIZE: usize = 1024;

mod host {
    #[link(wasm_import_module = "pawl")]
    extern "C" {
        pub fn input_size() -> usize;
        pub fn input_read(destination: *mut u8, offset: usize, length: usize);
        pub fn key_read(destination: *mut u8, capacity: usize) -> usize;
        pub fn config_size() -> usize;
        pub fn config_read(destination: *mut u8, offset: usize, length: usize);
        pub fn state_size() -> usize;
        pub fn state_resize(size: usize);
        pub fn state_read(destination: *mut u8, offset: usize, length: usize);
        pub fn state_write(offset: usize, source: *const u8, length: usize);
        pub fn emit(source: *const u8, length: usize);
        pub fn send(
            stream: *const u8,
            stream_length: usize,
            key: *const u8,
            key_length: usize,
            source: *const u8,
            length: usize,
        );
        pub fn now_millis() -> i64;
        pub fn random_u64() -> u64;
        pub fn timer_set(id: i32, deadline_millis: i64);
        pub fn timer_cancel(id: i32);
        pub fn log(source: *const u8, length: usize);
        pub fn abort(source: *const u8, length: usize) -> !;
    }
}

// SAFETY, for every host call of this crate: the host accesses only the range that it is given,
// which is always a whole slice, and only during the call. It traps on any other invalid
// argument.

/// Exports functions as callbacks. `on_message` is required, and the others are optional.
/// `on_upgrade` needs [`export_state_version`].
///
/// `initialize` comes first. It runs once, before the module's image is taken, so every callback
/// finds the statics that it fills. Of this crate's functions, it may only call [`read_config`]
/// and [`abort`].
///
/// ```ignore
/// pawl::export_callbacks! {
///     initialize() = build_tables;
///     on_message() = count_message;
///     on_timer(id) = report_silence;
///     on_upgrade(previous_state_version) = convert_state;
/// }
/// ```
#[macro_export]
macro_rules! export_callbacks {
    (initialize() = $initializer:path; $($callback:ident($($argument:ident)?) = $handler:path;)+) => {
        const _: () = {
            // For WASI, Rust 1.100 and later link their own `_initialize`, which Pawl then prefers.
            #[cfg_attr(target_os = "wasi", export_name = "_start")]
            #[cfg_attr(not(target_os = "wasi"), export_name = "_initialize")]
            extern "C" fn run_pawl_constructors() {
                $crate::initialize_runtime();
            }

            #[export_name = "on_initialize"]
            extern "C" fn run_pawl_initializer() {
                $crate::install_panic_hook();
                $initializer();
            }
        };
        $(const _: () = {
            #[export_name = stringify!($callback)]
            extern "C" fn run_pawl_callback($($argument: i32)?) {
                $handler($($argument)?);
            }
        };)+
    };
    ($($callback:ident($($argument:ident)?) = $handler:path;)+) => {
        $crate::export_callbacks! {
            initialize() = $crate::skip_initializer;
            $($callback($($argument)?) = $handler;)+
        }
    };
}

/// Numbers the form of the state. Without it, a module has its previous version's, and at first 1.
///
/// `on_upgrade` converts the states of the version before this one, or of all from `oldest`.
///
/// ```ignore
/// pawl::export_state_version!(2);
/// pawl::export_state_version!(3, oldest = 1);
/// ```
#[macro_export]
macro_rules! export_state_version {
    ($version:expr $(, oldest = $oldest:expr)?) => {
        const _: () = {
            #[export_name = "state_version"]
            extern "C" fn get_pawl_state_version() -> i32 {
                $version
            }

            $(#[export_name = "oldest_state_version"]
            extern "C" fn get_pawl_oldest_state_version() -> i32 {
                $oldest
            })?
        };
    };
}

/// Runs linked constructors.
#[doc(hidden)]
pub fn initialize_runtime() {
    extern "C" {
        fn __wasm_call_ctors();
    }
    install_panic_hook();
    // SAFETY: the linker defines this function, and the host calls this one only once.
    unsafe { __wasm_call_ctors() }
}

/// Makes a panic's message and location the reason of the trap.
#[doc(hidden)]
pub fn install_panic_hook() {
    std::panic::set_hook(Box::new(|panic| abort(&panic.to_string())));
}

#[doc(hidden)]
pub fn skip_initializer() {}

/// Returns the message's payload, which is empty in `on_timer` and `on_upgrade`.
pub fn read_input() -> Vec<u8> {
    let mut payload = vec![0; unsafe { host::input_size() }];
    unsafe { host::input_read(payload.as_mut_ptr(), 0, payload.len()) };
    payload
}

/// Returns the module's configuration. Parse it in `initialize`, which runs again when it changes.
pub fn read_config() -> Vec<u8> {
    let mut config = vec![0; unsafe { host::config_size() }];
    unsafe { host::config_read(config.as_mut_ptr(), 0, config.len()) };
    config
}

/// Returns the instance's key.
pub fn read_key() -> String {
    let mut key = [0; MAX_KEY_SIZE];
    let length = unsafe { host::key_read(key.as_mut_ptr(), key.len()) };
    String::from_utf8_lossy(&key[..length]).into_owned()
}

/// Adds an output, which consumers receive after the callback's checkpoint commits.
pub fn emit(payload: impl AsRef<[u8]>) {
    let payload = payload.as_ref();
    unsafe { host::emit(payload.as_ptr(), payload.len()) }
}

/// Sends a message to `key` of the tenant's stream `stream`, after the callback's checkpoint commits.
pub fn send(stream: &str, key: &str, payload: impl AsRef<[u8]>) {
    let payload = payload.as_ref();
    unsafe {
        host::send(
            stream.as_ptr(),
            stream.len(),
            key.as_ptr(),
            key.len(),
            payload.as_ptr(),
            payload.len(),
        )
    }
}

/// Returns milliseconds since the Unix epoch. The value is constant within a callback.
pub fn now_millis() -> i64 {
    unsafe { host::now_millis() }
}

/// Returns a pseudorandom value that a replay sees again. It is not cryptographic.
pub fn random_u64() -> u64 {
    unsafe { host::random_u64() }
}

/// Sets a durable timer. Setting an `id` again replaces its timer.
pub fn set_timer(id: i32, deadline_millis: i64) {
    unsafe { host::timer_set(id, deadline_millis) }
}

/// Cancels the timer `id`, if it is set.
pub fn cancel_timer(id: i32) {
    unsafe { host::timer_cancel(id) }
}

/// Writes a line to the tenant's rate-limited log.
pub fn log(line: &str) {
    unsafe { host::log(line.as_ptr(), line.len()) }
}

/// Traps with `reason` as the message.
pub fn abort(reason: &str) -> ! {
    unsafe { host::abort(reason.as_ptr(), reason.len()) }
}
