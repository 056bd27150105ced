//! Builds an arbitrary value of any `Deserialize` type from a fuzzer's bytes, so that new messages
//! and operations are covered without a change here.
//!
//! Values come from a dictionary of the fleet's own hashes, names and ids where possible, since a
//! message about something unknown is just ignored.

use arbitrary::Unstructured;
use mergemesh_types::{CHUNK_SIZE, Hash, MAX_BLOB_SIZE};
use serde::{
    Deserialize,
    de::{
        self, DeserializeSeed, IntoDeserializer, Visitor,
        value::{Error, SeqDeserializer},
    },
};

const COLLECTION_LENGTHS: [usize; 7] = [0, 1, 1, 1, 2, 3, 8];
const BOUNDARIES: [u64; 10] = [
    0,
    CHUNK_SIZE as u64,
    CHUNK_SIZE as u64 + 1,
    u32::MAX as u64 - 1,
    u32::MAX as u64,
    MAX_BLOB_SIZE,
    MAX_BLOB_SIZE + 1,
    u64::MAX / 2,
    u64::MAX - 1,
    u64::MAX,
];

#[derive(Default)]
pub(super) struct Dictionary {
    pub hashes: Vec<Hash>,
    pub numbers: Vec<u64>,
    pub strings: Vec<String>,
    pub byte_strings: Vec<Vec<u8>>,
}

/// Returns `None` if the choices did not give a valid value.
pub(super) fn generate_value<'de, T: Deserialize<'de>>(
    input: &mut Unstructured,
    dictionary: &'de Dictionary,
) -> Option<T> {
    T::deserialize(&mut Generator { input, dictionary }).ok()
}

struct Generator<'a, 'b, 'de> {
    input: &'a mut Unstructured<'b>,
    dictionary: &'de Dictionary,
}

impl Generator<'_, '_, '_> {
    fn draw_index(&mut self, count: usize) -> usize {
        self.input.choose_index(count).unwrap_or(0)
    }

    fn choose<'c, T>(&mut self, options: &'c [T]) -> Result<&'c T, Error> {
        self.input.choose(options).map_err(de::Error::custom)
    }

    fn draw_number(&mut self) -> Result<u64, Error> {
        match self.draw_index(8) {
            0..3 => Ok(self.draw_index(6) as u64),
            3..6 => self.choose(&self.dictionary.numbers).copied(),
            6 => self.choose(&BOUNDARIES).copied(),
            _ => self.input.arbitrary().map_err(de::Error::custom),
        }
    }
}

macro_rules! generate_integers {
    ($($method:ident, $visit:ident;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.draw_number()? as _)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Generator<'_, '_, 'de> {
    type Error = Error;

    generate_integers! {
        deserialize_u8, visit_u8;
        deserialize_u16, visit_u16;
        deserialize_u32, visit_u32;
        deserialize_u64, visit_u64;
        deserialize_f32, visit_f32;
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i64 f64 char unit unit_struct tuple_struct identifier ignored_any
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("the generator cannot build {}", std::any::type_name::<V::Value>())
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.draw_index(2) == 1)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_str(self.choose(&self.dictionary.strings)?)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_bytes(self.choose(&self.dictionary.byte_strings)?)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.draw_index(2) == 0 { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let remaining_count = *self.choose(&COLLECTION_LENGTHS)?;
        visitor.visit_seq(Elements { generator: self, remaining_count })
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let remaining_count = *self.choose(&COLLECTION_LENGTHS)?;
        visitor.visit_map(Elements { generator: self, remaining_count })
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        if length == size_of::<Hash>() {
            let hash = self.choose(&self.dictionary.hashes)?;
            return visitor.visit_seq(SeqDeserializer::new(hash.0.into_iter()));
        }
        visitor.visit_seq(Elements { generator: self, remaining_count: length })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.draw_index(variants.len()) as u32;
        visitor.visit_enum(Variant { generator: self, index })
    }
}

struct Elements<G> {
    generator: G,
    remaining_count: usize,
}

impl<'de> de::SeqAccess<'de> for Elements<&mut Generator<'_, '_, 'de>> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(remaining_count) = self.remaining_count.checked_sub(1) else { return Ok(None) };
        self.remaining_count = remaining_count;
        seed.deserialize(&mut *self.generator).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<&mut Generator<'_, '_, 'de>> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(&mut *self.generator)
    }
}

struct Variant<G> {
    generator: G,
    index: u32,
}

impl<'de> de::EnumAccess<'de> for Variant<&mut Generator<'_, '_, 'de>> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.index))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<&mut Generator<'_, '_, 'de>> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.generator)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self.generator, length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.tuple_variant(fields.len(), visitor)
    }
}
