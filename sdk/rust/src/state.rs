//! The instance's durable bytes, which start empty. A read or write outside them traps.

use crate::host;

#[cfg(feature = "serde")]
pub use typed::{decode, encode, load, save, update};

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
    use crate::schema::hash_schema;
    use bincode::Options;
    use serde::{de::DeserializeOwned, Serialize};
    use std::any::type_name;

    /// Follows the hash of the schema, at the end of a state. The SDK of Pawl 0.2.0 stored neither.
    const MARKER: [u8; 8] = *b"\xffschema\x01";

    /// With integers of a fixed size, a changed field moves no other, so its delta stays small.
    fn create_codec() -> impl Options {
        bincode::options().with_fixint_encoding()
    }

    fn compute_schema_hash<const HAS_CONSTANTS: bool, T: Serialize>(value: &T) -> [u8; 8] {
        hash_schema::<HAS_CONSTANTS, T>(value)
            .unwrap_or_else(|error| panic!("cannot encode a {}: {error}", type_name::<T>()))
            .to_le_bytes()
    }

    /// Returns the bytes that [`save`] stores: `value` in bincode, and the hash of its schema.
    /// Panics if [`decode`] would fail on them.
    pub fn encode<T: Serialize + DeserializeOwned>(value: &T) -> Vec<u8> {
        let hash = compute_schema_hash::<true, T>(value);
        let bytes = create_codec().serialize(&(value, hash, MARKER));
        let bytes =
            bytes.unwrap_or_else(|error| panic!("cannot encode a {}: {error}", type_name::<T>()));
        // An empty state lets its instance be deleted.
        if bytes.len() == 2 * MARKER.len() {
            return Vec::new();
        }
        if let Err(reason) = decode_value::<T>(&bytes) {
            let name = type_name::<T>();
            panic!(
                "this {name} could not be loaded again: {reason}; bincode does not support \
                 serde's skip_serializing_if, tag or untagged, or serde_json::Value"
            );
        }
        bytes
    }

    /// Does what [`load`] does with a state of `bytes`, but returns the reason instead of trapping.
    pub fn decode<T: Serialize + DeserializeOwned + Default>(bytes: &[u8]) -> Result<T, String> {
        if bytes.is_empty() {
            return Ok(T::default());
        }
        decode_value(bytes)
    }

    fn decode_value<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
        let hashed = bytes
            .strip_suffix(&MARKER)
            .and_then(|rest| rest.split_last_chunk::<8>());
        let value = create_codec()
            .deserialize(hashed.map_or(bytes, |(encoded, _)| encoded))
            .map_err(|error| error.to_string())?;
        match hashed {
            Some((_, hash))
                if *hash != compute_schema_hash::<true, T>(&value)
                    && *hash != compute_schema_hash::<false, T>(&value) =>
            {
                Err("it was saved with other fields, variants, types or window sizes".into())
            }
            _ => Ok(value),
        }
    }

    /// Decodes the state, or returns the default value if it is empty.
    ///
    /// It traps if the state was saved with other fields, variants or types, or in another order. So
    /// a changed type needs a new state version, whose `on_upgrade` loads the old type and saves the
    /// new one.
    pub fn load<T: Serialize + DeserializeOwned + Default>() -> T {
        let mut bytes = vec![0; super::size()];
        super::read(0, &mut bytes);
        decode(&bytes).unwrap_or_else(|reason| {
            let (size, name) = (bytes.len(), type_name::<T>());
            panic!("the state of {size} bytes is not a {name}: {reason}; convert it in on_upgrade")
        })
    }

    /// Replaces the state with `value`. An encoding of more than [`super::MAX_SIZE`] bytes traps,
    /// and so does one that [`load`] could not decode.
    pub fn save<T: Serialize + DeserializeOwned>(value: &T) {
        let bytes = encode(value);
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
