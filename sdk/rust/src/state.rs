//! The instance's durable bytes, which start empty. A read or write outside them traps.

use crate::host;

#[cfg(feature = "serde")]
pub use typed::{load, save, update};

/// The largest state, in bytes.
pub const MAX_SIZE: usize = 65_536;

/// Returns the size in bytes.
pub fn size() -> usize {
    unsafe { host::state_size() }
}

/// Sets the size, from 0 to [`MAX_SIZE`]. Added bytes are zero.
pub fn resize(size: usize) {
    unsafe { host::state_resize(size) }
}

/// Fills `destination` with the bytes at `offset`.
pub fn read(offset: usize, destination: &mut [u8]) {
    unsafe { host::state_read(destination.as_mut_ptr(), offset, destination.len()) }
}

/// Overwrites the bytes at `offset` with `source`.
pub fn write(offset: usize, source: &[u8]) {
    unsafe { host::state_write(offset, source.as_ptr(), source.len()) }
}

#[cfg(feature = "serde")]
mod typed {
    use bincode::Options;
    use serde::{de::DeserializeOwned, Serialize};
    use std::any::type_name;

    /// With integers of a fixed size, a changed field moves no other, so its delta stays small.
    fn create_codec() -> impl Options {
        bincode::options().with_fixint_encoding()
    }

    /// Decodes the state, or returns the default value if it is empty.
    ///
    /// The encoding has no field names, so a changed type needs an `on_upgrade` that loads the old
    /// type and saves the new one. Bytes that are missing or left over trap.
    pub fn load<T: DeserializeOwned + Default>() -> T {
        let mut bytes = vec![0; super::size()];
        if bytes.is_empty() {
            return T::default();
        }
        super::read(0, &mut bytes);
        create_codec().deserialize(&bytes).unwrap_or_else(|error| {
            let (size, name) = (bytes.len(), type_name::<T>());
            panic!("the state of {size} bytes is not a {name}: {error}")
        })
    }

    /// Replaces the state with `value`. An encoding of more than [`super::MAX_SIZE`] bytes traps.
    pub fn save<T: Serialize>(value: &T) {
        let bytes = create_codec()
            .serialize(value)
            .unwrap_or_else(|error| panic!("cannot encode a {}: {error}", type_name::<T>()));
        super::resize(bytes.len());
        super::write(0, &bytes);
    }

    /// Passes the result of [`load`] to `change`, and then [`save`]s it.
    pub fn update<T, R>(change: impl FnOnce(&mut T) -> R) -> R
    where
        T: Serialize + DeserializeOwned + Default,
    {
        let mut value = load();
        let result = change(&mut value);
        save(&value);
        result
    }
}
