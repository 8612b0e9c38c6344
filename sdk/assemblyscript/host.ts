// The imports of the guest ABI, which take addresses in linear memory. index.ts wraps them.

@external("pawl", "input_size")
export declare function input_size(): i32;

@external("pawl", "input_read")
export declare function input_read(destination: usize, offset: i32, length: i32): void;

@external("pawl", "key_read")
export declare function key_read(destination: usize, capacity: i32): i32;

@external("pawl", "config_size")
export declare function config_size(): i32;

@external("pawl", "config_read")
export declare function config_read(destination: usize, offset: i32, length: i32): void;

@external("pawl", "state_size")
export declare function state_size(): i32;

@external("pawl", "state_resize")
export declare function state_resize(size: i32): void;

@external("pawl", "state_read")
export declare function state_read(destination: usize, offset: i32, length: i32): void;

@external("pawl", "state_write")
export declare function state_write(offset: i32, source: usize, length: i32): void;

@external("pawl", "emit")
export declare function emit(source: usize, length: i32): void;

@external("pawl", "send")
export declare function send(stream: usize, streamLength: i32, key: usize, keyLength: i32, source: usize, length: i32): void;

@external("pawl", "now_millis")
export declare function now_millis(): i64;

@external("pawl", "random_u64")
export declare function random_u64(): u64;

@external("pawl", "timer_set")
export declare function timer_set(id: i32, deadlineMillis: i64): void;

@external("pawl", "timer_cancel")
export declare function timer_cancel(id: i32): void;

@external("pawl", "log")
export declare function log(source: usize, length: i32): void;
