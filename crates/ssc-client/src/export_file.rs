//! The file that holds the state of one service.
//!
//! It is the magic bytes, a version, the frame of the [`ExportHeader`], one frame per page, an empty frame and the
//! checksum of all frames. The version and the length of each frame are 32-bit little-endian integers.
//!
//! A file of version 1 has only timers and values.

use std::io::{self, ErrorKind, Read, Write};

use serde::{Deserialize, Serialize};
use ssc_types::{
    Bytes, Digest, Provenance, ServiceName, SnapshotDescription, StateEntry, codec, extend_export_checksum,
};

use crate::ManagementError;

const MAGIC: [u8; 8] = *b"SSCSTATE";
const VERSION: u32 = 2;
const MAX_FRAME_BYTES: u32 = 4 << 20;

/// What a file says about its state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportHeader {
    /// The exported service.
    pub service: ServiceName,
    /// The snapshot.
    pub snapshot: SnapshotDescription,
    /// The module that the service ran.
    pub wasm: Bytes,
}

/// Writes an export page by page.
pub struct ExportWriter<W> {
    output: W,
    checksum: Digest,
}

impl<W: Write> ExportWriter<W> {
    /// Writes all that precedes the pages.
    pub fn start(mut output: W, header: &ExportHeader) -> io::Result<Self> {
        output.write_all(&MAGIC)?;
        output.write_all(&VERSION.to_le_bytes())?;
        let mut writer = Self { output, checksum: Digest::default() };
        writer.write_frame(&codec::encode(header)).map(|()| writer)
    }

    /// Writes a page, which is not empty.
    pub fn write_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        self.checksum = extend_export_checksum(&self.checksum, frame);
        self.output.write_all(&(frame.len() as u32).to_le_bytes())?;
        self.output.write_all(frame)
    }

    /// Writes and returns the checksum.
    pub fn finish(mut self) -> io::Result<Digest> {
        self.output.write_all(&0u32.to_le_bytes())?;
        self.output.write_all(&self.checksum.0)?;
        self.output.flush().map(|()| self.checksum)
    }
}

/// Reads an export page by page. Only its end proves the pages intact.
pub struct ExportReader<R> {
    input: R,
    /// The checksum of the frames so far.
    pub checksum: Digest,
    /// The page that precedes those of a file of version 1.
    head_page: Option<Bytes>,
}

fn build_damage_error(cause: impl std::fmt::Display) -> ManagementError {
    ManagementError::Invalid(format!("the export is damaged: {cause}"))
}

impl<R: Read> ExportReader<R> {
    /// Reads all that precedes the pages.
    pub fn start(input: R) -> Result<(Self, ExportHeader), ManagementError> {
        let mut reader = Self { input, checksum: Digest::default(), head_page: None };
        if reader.read_array()? != MAGIC {
            return Err(ManagementError::Invalid("the file is not an export of a service".into()));
        }
        let version = u32::from_le_bytes(reader.read_array()?);
        if !(1..=VERSION).contains(&version) {
            let message = format!("the export has version {version}, but this build supports versions 1 to {VERSION}");
            return Err(ManagementError::Invalid(message));
        }
        let header: ExportHeader =
            codec::decode(&reader.read_frame()?.unwrap_or_default()).map_err(build_damage_error)?;
        if version == 1 {
            let provenance = Provenance {
                unassigned_key_time: Some(header.snapshot.time),
                ..Provenance::new(header.service.clone())
            };
            reader.head_page = Some(codec::encode(&vec![StateEntry::Head(provenance.into())]));
        }
        Ok((reader, header))
    }

    /// Returns `None` at the end of the file, once it has verified the checksum.
    pub fn read_page(&mut self) -> Result<Option<Bytes>, ManagementError> {
        self.head_page.take().map_or_else(|| self.read_frame(), |page| Ok(Some(page)))
    }

    fn read_frame(&mut self) -> Result<Option<Bytes>, ManagementError> {
        match u32::from_le_bytes(self.read_array()?) {
            0 if self.read_array()? != self.checksum.0 => Err(build_damage_error("its checksum does not match")),
            0 if self.input.read(&mut [0])? > 0 => Err(build_damage_error("bytes follow its checksum")),
            0 => Ok(None),
            length @ 1..=MAX_FRAME_BYTES => {
                let mut frame = vec![0; length as usize];
                self.read_exact(&mut frame)?;
                self.checksum = extend_export_checksum(&self.checksum, &frame);
                Ok(Some(frame.into()))
            }
            length => Err(build_damage_error(format_args!("a frame has {length} bytes"))),
        }
    }

    fn read_array<const N: usize>(&mut self) -> Result<[u8; N], ManagementError> {
        let mut bytes = [0; N];
        self.read_exact(&mut bytes).map(|()| bytes)
    }

    fn read_exact(&mut self, buffer: &mut [u8]) -> Result<(), ManagementError> {
        self.input.read_exact(buffer).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => build_damage_error("it is truncated"),
            _ => error.into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use ssc_types::Timestamp;

    use super::*;

    fn read_pages(file: &[u8]) -> Result<Vec<Bytes>, ManagementError> {
        let (mut reader, _) = ExportReader::start(file)?;
        std::iter::from_fn(|| reader.read_page().transpose()).collect()
    }

    #[test]
    fn format_is_pinned_and_every_change_is_detected() {
        let snapshot = SnapshotDescription {
            id: 1,
            time: Timestamp(2),
            module: Digest([3; 32]),
            formats: Vec::new(),
            has_suspended_invocations: false,
        };
        let header = ExportHeader { service: "a/b".parse().unwrap(), snapshot, wasm: vec![4].into() };
        let mut file = Vec::new();
        let mut writer = ExportWriter::start(&mut file, &header).unwrap();
        writer.write_frame(b"page").unwrap();
        writer.finish().unwrap();
        let expected =
            [&b"SSCSTATE\x02\0\0\0\x2a\0\0\0\x03a/b\x01\x02"[..], &[3; 32], b"\0\0\x01\x04\x04\0\0\0page\0\0\0\0"];
        assert_eq!(file[..file.len() - 32], expected.concat());
        assert_eq!(read_pages(&file).unwrap(), [&b"page"[..]]);
        for index in 0..file.len() {
            let mut changed = file.clone();
            changed[index] ^= 1;
            assert!(read_pages(&changed).is_err() && read_pages(&file[..index]).is_err(), "byte {index}");
        }
        assert!(read_pages(&[&file[..], &[0]].concat()).is_err());

        file[MAGIC.len()] = 1;
        let pages = read_pages(&file).unwrap();
        let entries: Vec<StateEntry> = codec::decode(&pages[0]).unwrap();
        assert!(matches!(&entries[..], [StateEntry::Head(head)] if head.provenance.source == header.service));
        assert_eq!(pages[1..], [&b"page"[..]]);
    }
}
