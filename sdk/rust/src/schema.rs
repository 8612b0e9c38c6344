//! Hashes the schema of a value: the types, field names and variant names that its encoding uses.
//!
//! Names of types are left out, so that `on_upgrade` can load a renamed copy of the old type. So
//! are the variants and elements that the value does not have, since no stored byte depends on them.

use serde::ser::{self, Serialize};

type HashResult<T = u64> = Result<T, serde::de::value::Error>;

/// Starts the name of a newtype that has a constant on which the meaning of its content depends.
pub const CONSTANT_PREFIX: &str = "pawl::constant=";

/// Returns [`CONSTANT_PREFIX`], and `constant` in 16 letters.
pub const fn format_constant(constant: i64) -> [u8; CONSTANT_PREFIX.len() + 16] {
    let mut name = [0; CONSTANT_PREFIX.len() + 16];
    let mut index = 0;
    while index < name.len() {
        name[index] = match index.checked_sub(CONSTANT_PREFIX.len()) {
            Some(digit_index) => b'a' + (constant >> (4 * digit_index) & 15) as u8,
            None => CONSTANT_PREFIX.as_bytes()[index],
        };
        index += 1;
    }
    name
}

/// The SDK of Pawl 0.3.0 hashed no constants, as with a `HAS_CONSTANTS` of false.
pub fn hash_schema<const HAS_CONSTANTS: bool, T: Serialize + ?Sized>(value: &T) -> HashResult {
    value.serialize(Hasher::<HAS_CONSTANTS>(0))
}

/// The hash of a compound value so far. The methods are inlined, so that names hash at compile time.
#[derive(Clone, Copy)]
struct Hasher<const HAS_CONSTANTS: bool>(u64);

impl<const HAS_CONSTANTS: bool> Hasher<HAS_CONSTANTS> {
    #[inline(always)]
    fn add_word(self, word: u64) -> Self {
        Self((self.0.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    #[inline(always)]
    fn add_name(self, name: &str) -> Self {
        let bytes = name.bytes();
        bytes.fold(self.add_word(name.len() as u64), |hasher, byte| {
            hasher.add_word(byte.into())
        })
    }

    #[inline(always)]
    fn add_value<T: Serialize + ?Sized>(&mut self, value: &T) -> HashResult<()> {
        *self = self.add_word(hash_schema::<HAS_CONSTANTS, T>(value)?);
        Ok(())
    }

    /// Adds to a collection, whose order may change when it is decoded.
    #[inline(always)]
    fn add_unordered<T: Serialize + ?Sized>(&mut self, role: &str, value: &T) -> HashResult<()> {
        let element = Self(hash_schema::<HAS_CONSTANTS, T>(value)?).add_name(role);
        self.0 = self.0.wrapping_add(element.0);
        Ok(())
    }

    #[inline(always)]
    fn wrap_value<T: Serialize + ?Sized>(self, name: &str, value: &T) -> HashResult {
        Ok(self
            .add_name(name)
            .add_word(hash_schema::<HAS_CONSTANTS, T>(value)?)
            .0)
    }
}

/// Implements methods whose result depends only on a constant name, or on a variant's name and index.
macro_rules! hash_name {
    ($($method:ident($($parameter:ident: $type:ty),*) -> $result:ty = $name:expr $(, $index:ident)?;)+) => {$(
        #[inline(always)]
        fn $method(self, $($parameter: $type),*) -> HashResult<$result> {
            Ok(self.add_name($name)$(.add_word($index.into()))?.into())
        }
    )+};
}

impl<const HAS_CONSTANTS: bool> From<Hasher<HAS_CONSTANTS>> for u64 {
    fn from(hasher: Hasher<HAS_CONSTANTS>) -> u64 {
        hasher.0
    }
}

impl<const HAS_CONSTANTS: bool> ser::Serializer for Hasher<HAS_CONSTANTS> {
    type Ok = u64;
    type Error = serde::de::value::Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    hash_name! {
        serialize_bool(_value: bool) -> u64 = "bool";
        serialize_i8(_value: i8) -> u64 = "i8";
        serialize_i16(_value: i16) -> u64 = "i16";
        serialize_i32(_value: i32) -> u64 = "i32";
        serialize_i64(_value: i64) -> u64 = "i64";
        serialize_i128(_value: i128) -> u64 = "i128";
        serialize_u8(_value: u8) -> u64 = "u8";
        serialize_u16(_value: u16) -> u64 = "u16";
        serialize_u32(_value: u32) -> u64 = "u32";
        serialize_u64(_value: u64) -> u64 = "u64";
        serialize_u128(_value: u128) -> u64 = "u128";
        serialize_f32(_value: f32) -> u64 = "f32";
        serialize_f64(_value: f64) -> u64 = "f64";
        serialize_char(_value: char) -> u64 = "char";
        serialize_str(_value: &str) -> u64 = "str";
        serialize_bytes(_value: &[u8]) -> u64 = "bytes";
        serialize_none() -> u64 = "None";
        serialize_unit() -> u64 = "unit";
        serialize_unit_struct(_type: &'static str) -> u64 = "unit";
        serialize_unit_variant(_type: &'static str, index: u32, name: &'static str) -> u64 = name, index;
        serialize_seq(_length: Option<usize>) -> Self = "seq";
        serialize_map(_length: Option<usize>) -> Self = "map";
        serialize_tuple(_length: usize) -> Self = "tuple";
        serialize_tuple_struct(_type: &'static str, _length: usize) -> Self = "tuple";
        serialize_struct(_type: &'static str, _length: usize) -> Self = "struct";
        serialize_tuple_variant(
            _type: &'static str, index: u32, name: &'static str, _length: usize
        ) -> Self = name, index;
        serialize_struct_variant(
            _type: &'static str, index: u32, name: &'static str, _length: usize
        ) -> Self = name, index;
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> HashResult {
        self.wrap_value("Some", value)
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &str, value: &T) -> HashResult {
        if HAS_CONSTANTS && name.starts_with(CONSTANT_PREFIX) {
            return self.wrap_value(name, value);
        }
        hash_schema::<HAS_CONSTANTS, T>(value)
    }

    #[inline(always)]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _type: &'static str,
        index: u32,
        name: &'static str,
        value: &T,
    ) -> HashResult {
        self.add_word(index.into()).wrap_value(name, value)
    }

    /// As in bincode, so that a type with two forms shows the one that is stored.
    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Implements the traits of compound values. Each method hashes one part with its expression.
macro_rules! hash_parts {
    ($($trait:ident { $($method:ident($hasher:ident, $value:ident $(named $name:ident)?) = $body:expr;)+ })+) => {$(
        impl<const HAS_CONSTANTS: bool> ser::$trait for Hasher<HAS_CONSTANTS> {
            type Ok = u64;
            type Error = serde::de::value::Error;

            $(#[inline(always)]
            fn $method<T: Serialize + ?Sized>(
                &mut self,
                $($name: &'static str,)?
                $value: &T,
            ) -> HashResult<()> {
                let $hasher = self;
                $(*$hasher = $hasher.add_name($name);)?
                $body
            })+

            #[inline(always)]
            fn end(self) -> HashResult {
                Ok(self.0)
            }
        }
    )+};
}

hash_parts! {
    SerializeSeq { serialize_element(hasher, value) = hasher.add_unordered("element", value); }
    SerializeMap {
        serialize_key(hasher, key) = hasher.add_unordered("key", key);
        serialize_value(hasher, value) = hasher.add_unordered("value", value);
    }
    SerializeTuple { serialize_element(hasher, value) = hasher.add_value(value); }
    SerializeTupleStruct { serialize_field(hasher, value) = hasher.add_value(value); }
    SerializeTupleVariant { serialize_field(hasher, value) = hasher.add_value(value); }
    SerializeStruct { serialize_field(hasher, value named name) = hasher.add_value(value); }
    SerializeStructVariant { serialize_field(hasher, value named name) = hasher.add_value(value); }
}
