//! Validation against the Wasm specification, the guest ABI and the static limits.
//!
//! Sections are checked in the order of the binary, so that each limit holds before the validator reaches the code
//! whose cost it bounds, and so that the first error does not depend on the version of `wasmparser`.

use std::collections::BTreeSet;

use ssc_types::MethodName;
use wasmparser::{
    BinaryReaderError, ConstExpr, DataKind, DataSectionReader, ElementItems, ElementKind, ElementSectionReader, Export,
    ExportSectionReader, ExternalKind, FuncType, FuncValidator, FunctionBody, ImportSectionReader, Operator, Parser,
    Payload, TypeRef, TypeSectionReader, ValType, ValidPayload, Validator, ValidatorResources, WasmFeatures,
};

use crate::complexity::FunctionComplexity;
use crate::limits::Limit;
use crate::rewrite::{REWRITTEN_FEATURES, rewrite_module};
use crate::{MethodKind, ModuleError, PAGE_BYTES, abi};

/// What `memory.grow` may reach in a memory that declares no maximum.
const MAX_WASM_PAGES: u32 = 1 << 16;

/// Checks that `wasm` may be deployed. The verdict and the message are deterministic.
///
/// The rewritten module is validated too, because a deployed module that does not load stops every replica.
pub fn validate_module(wasm: &[u8]) -> Result<(), ModuleError> {
    count_methods(wasm).map(drop)
}

/// Like [`validate_module`], and returns the number of update and query methods.
pub fn count_methods(wasm: &[u8]) -> Result<usize, ModuleError> {
    let module = ParsedModule::parse(wasm)?;
    Validator::new_with_features(REWRITTEN_FEATURES)
        .validate_all(&rewrite_module(&module)?)
        .map_err(|_| ModuleError::Unsupported("code that the runtime cannot meter"))?;
    Ok(module.entry_points.iter().filter(|(entry_point, _)| matches!(entry_point, EntryPoint::Method(..))).count())
}

impl From<BinaryReaderError> for ModuleError {
    fn from(_: BinaryReaderError) -> Self {
        Self::Invalid
    }
}

/// What an exported function is for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EntryPoint {
    Method(MethodKind, MethodName),
    Authorize,
    Init,
    PostUpgrade,
    Resume,
}

#[derive(Clone, Copy)]
pub struct ParsedGlobal {
    pub value_type: ValType,
    pub is_mutable: bool,
    /// The bits of the initial value, zero-extended.
    pub initial_bits: u64,
}

pub struct ParsedFunction<'a> {
    pub body: FunctionBody<'a>,
    pub type_index: u32,
    pub complexity: FunctionComplexity,
    /// The function index of each `call`.
    pub callees: Vec<u32>,
}

/// A valid module, with its constant expressions evaluated.
#[derive(Default)]
pub struct ParsedModule<'a> {
    pub types: Vec<FuncType>,
    /// The name and type index of each import.
    pub imports: Vec<(&'static str, u32)>,
    pub functions: Vec<ParsedFunction<'a>>,
    pub table_size: Option<u32>,
    pub initial_pages: u32,
    pub declared_max_pages: u32,
    pub globals: Vec<ParsedGlobal>,
    /// Each entry point with its function index.
    pub entry_points: Vec<(EntryPoint, u32)>,
    /// The offset and function indices of each element segment.
    pub elements: Vec<(u32, Vec<u32>)>,
    /// The address and content of each data segment.
    pub data: Vec<(usize, &'a [u8])>,
    pub interface: Option<&'a str>,
    /// The total of [`FunctionComplexity::compile_cost`].
    pub compile_cost: u64,
    /// The type index of each function, imports included.
    pub function_types: Vec<u32>,
    exports_memory: bool,
    total_local_count: u32,
}

impl<'a> ParsedModule<'a> {
    /// Validates and parses `wasm`.
    pub fn parse(wasm: &'a [u8]) -> Result<Self, ModuleError> {
        Self::parse_payloads(wasm, true)
    }

    /// Like [`Self::parse`] for a module that has passed it. The result has no [`Self::functions`] and no compile cost.
    pub fn parse_without_code(wasm: &'a [u8]) -> Result<Self, ModuleError> {
        Self::parse_payloads(wasm, false)
    }

    fn parse_payloads(wasm: &'a [u8], includes_code: bool) -> Result<Self, ModuleError> {
        Limit::MODULE_BYTES.check_value(wasm.len())?;
        let mut module = Self::default();
        let mut validator = Validator::new_with_features(WasmFeatures::LIME1);
        let mut parser = Parser::new(0);
        parser.set_features(WasmFeatures::LIME1);
        for payload in parser.parse_all(wasm) {
            let payload = payload?;
            match validator.payload(&payload)? {
                ValidPayload::Func(function, body) if includes_code => {
                    module.read_function(function.into_validator(Default::default()), body)?;
                }
                _ => module.read_section(payload)?,
            }
        }
        if module.exports_memory { Ok(module) } else { Err(ModuleError::MissingMemory) }
    }

    fn read_section(&mut self, payload: Payload<'a>) -> Result<(), ModuleError> {
        match payload {
            Payload::TypeSection(section) => self.read_types(section)?,
            Payload::ImportSection(section) => self.read_imports(section)?,
            Payload::FunctionSection(section) => {
                Limit::FUNCTIONS.check_value(section.count())?;
                self.function_types.extend(section.into_iter().collect::<Result<Vec<_>, _>>()?);
            }
            Payload::TableSection(section) => {
                for table in section {
                    let size = table?.ty.initial;
                    Limit::TABLE_ELEMENTS.check_value(size)?;
                    self.table_size = Some(size as u32);
                }
            }
            Payload::MemorySection(section) => {
                for memory in section {
                    let memory = memory?;
                    Limit::INITIAL_PAGES.check_value(memory.initial)?;
                    self.initial_pages = memory.initial as u32;
                    self.declared_max_pages = memory.maximum.map_or(MAX_WASM_PAGES, |pages| pages as u32);
                }
            }
            Payload::GlobalSection(section) => {
                Limit::GLOBALS.check_value(section.count())?;
                for global in section {
                    let wasmparser::Global { ty, init_expr } = global?;
                    let initial_bits = evaluate_constant(&init_expr)?;
                    self.globals.push(ParsedGlobal {
                        value_type: ty.content_type,
                        is_mutable: ty.mutable,
                        initial_bits,
                    });
                }
            }
            Payload::ExportSection(section) => self.read_exports(section)?,
            Payload::StartSection { .. } => return Err(ModuleError::Unsupported("a start function")),
            Payload::ElementSection(section) => self.read_elements(section)?,
            Payload::DataSection(section) => self.read_data(section)?,
            Payload::CustomSection(section) if section.name() == abi::INTERFACE_SECTION => {
                self.interface = self.interface.or(str::from_utf8(section.data()).ok());
            }
            _ => {}
        }
        Ok(())
    }

    fn read_types(&mut self, section: TypeSectionReader) -> Result<(), ModuleError> {
        Limit::TYPES.check_value(section.count())?;
        for function_type in section.into_iter_err_on_gc_types() {
            let function_type = function_type?;
            Limit::PARAMETERS.check_value(function_type.params().len())?;
            Limit::RESULTS.check_value(function_type.results().len())?;
            self.types.push(function_type);
        }
        Ok(())
    }

    fn read_imports(&mut self, section: ImportSectionReader) -> Result<(), ModuleError> {
        Limit::IMPORTS.check_value(section.count())?;
        for import in section.into_imports() {
            let import = import?;
            let known = abi::IMPORTS.iter().find(|known| import.module == abi::IMPORT_MODULE && import.name == known.0);
            let (Some(&(name, parameters, results)), TypeRef::Func(type_index)) = (known, import.ty) else {
                let name = format!("{}.{}", escape_name(import.module), escape_name(import.name));
                return Err(ModuleError::UnknownImport(name));
            };
            let actual = &self.types[type_index as usize];
            if actual.params() != parameters || actual.results() != results {
                return Err(ModuleError::ImportTypeMismatch(name));
            }
            self.imports.push((name, type_index));
            self.function_types.push(type_index);
        }
        Ok(())
    }

    fn read_exports(&mut self, section: ExportSectionReader) -> Result<(), ModuleError> {
        Limit::EXPORTS.check_value(section.count())?;
        let mut method_names = BTreeSet::new();
        for export in section {
            let export = export?;
            self.exports_memory |= export.name == "memory" && export.kind == ExternalKind::Memory;
            if export.name.starts_with(abi::EXPORT_PREFIX) {
                let entry_point = self
                    .parse_entry_point(&export, &mut method_names)
                    .map_err(|cause| ModuleError::InvalidExport { name: escape_name(export.name), cause })?;
                self.entry_points.push((entry_point, export.index));
            }
        }
        Ok(())
    }

    fn parse_entry_point(
        &self,
        export: &Export,
        method_names: &mut BTreeSet<MethodName>,
    ) -> Result<EntryPoint, &'static str> {
        let has_entry_type = export.kind == ExternalKind::Func && {
            let actual = &self.types[self.function_types[export.index as usize] as usize];
            actual.params().is_empty() && actual.results().is_empty()
        };
        if !has_entry_type {
            return Err("expected a function without parameters and results");
        }
        let (kind, name) = match export.name {
            abi::AUTHORIZE_EXPORT => return Ok(EntryPoint::Authorize),
            abi::INIT_EXPORT => return Ok(EntryPoint::Init),
            abi::POST_UPGRADE_EXPORT => return Ok(EntryPoint::PostUpgrade),
            abi::RESUME_EXPORT => return Ok(EntryPoint::Resume),
            name => (name.strip_prefix(abi::UPDATE_PREFIX).map(|name| (MethodKind::Update, name)))
                .or(name.strip_prefix(abi::QUERY_PREFIX).map(|name| (MethodKind::Query, name)))
                .ok_or("the prefix ssc_ is reserved for the entry points of the guest ABI")?,
        };
        let name: MethodName =
            name.parse().map_err(|_| "expected a method name of 1 to 64 characters of A-Z, a-z, 0-9 and '_'")?;
        if !method_names.insert(name.clone()) {
            return Err("an update and a query have the same name");
        }
        Ok(EntryPoint::Method(kind, name))
    }

    fn read_elements(&mut self, section: ElementSectionReader) -> Result<(), ModuleError> {
        Limit::SEGMENTS.check_value(section.count())?;
        let mut element_count = 0;
        for (index, segment) in (0..).zip(section) {
            let segment = segment?;
            let (ElementKind::Active { offset_expr, .. }, ElementItems::Functions(items)) =
                (segment.kind, segment.items)
            else {
                return Err(ModuleError::Invalid);
            };
            element_count += u64::from(items.count());
            Limit::TABLE_ELEMENTS.check_value(element_count)?;
            let offset = evaluate_constant(&offset_expr)?;
            if offset + u64::from(items.count()) > u64::from(self.table_size.unwrap_or(0)) {
                return Err(ModuleError::SegmentOutOfBounds { kind: "element", index });
            }
            self.elements.push((offset as u32, items.into_iter().collect::<Result<_, _>>()?));
        }
        Ok(())
    }

    fn read_data(&mut self, section: DataSectionReader<'a>) -> Result<(), ModuleError> {
        Limit::SEGMENTS.check_value(section.count())?;
        for (index, segment) in (0..).zip(section) {
            let segment = segment?;
            let DataKind::Active { offset_expr, .. } = segment.kind else { return Err(ModuleError::Invalid) };
            let address = evaluate_constant(&offset_expr)?;
            if address + segment.data.len() as u64 > u64::from(self.initial_pages) * PAGE_BYTES as u64 {
                return Err(ModuleError::SegmentOutOfBounds { kind: "data", index });
            }
            self.data.push((address as usize, segment.data));
        }
        Ok(())
    }

    fn read_function(
        &mut self,
        mut validator: FuncValidator<ValidatorResources>,
        body: FunctionBody<'a>,
    ) -> Result<(), ModuleError> {
        Limit::FUNCTION_BYTES.check_value(body.as_bytes().len())?;
        validator.read_locals(&mut body.get_binary_reader())?;
        let local_count = validator.len_locals();
        Limit::LOCALS.check_value(local_count)?;
        self.total_local_count += local_count;
        Limit::TOTAL_LOCALS.check_value(self.total_local_count)?;

        let (mut complexity, mut callees) = (FunctionComplexity::new(local_count), Vec::new());
        let mut reader = body.get_operators_reader()?;
        while !reader.eof() {
            let (operator, offset) = reader.read_with_offset()?;
            validator.op(offset, &operator)?;
            let operand_count = validator.operand_stack_height();
            Limit::OPERANDS.check_value(operand_count)?;
            Limit::NESTING.check_value(validator.control_stack_height())?;
            complexity.add_instruction(&operator, operand_count);
            if let Operator::Call { function_index } = operator {
                callees.push(function_index);
            }
        }
        reader.finish()?;
        self.compile_cost += complexity.compile_cost;
        Limit::COMPILE_COST.check_value(self.compile_cost)?;
        let type_index = self.function_types[validator.index() as usize];
        self.functions.push(ParsedFunction { body, type_index, complexity, callees });
        Ok(())
    }

    /// Returns the function index at each index of the table.
    pub fn list_table_elements(&self) -> Vec<Option<u32>> {
        let mut table = vec![None; self.table_size.unwrap_or(0) as usize];
        for (offset, indices) in &self.elements {
            table[*offset as usize..].iter_mut().zip(indices).for_each(|(element, index)| *element = Some(*index));
        }
        table
    }

    /// Returns the size of the stack in linear memory, or 0 if the module does not have the linker's stack-first
    /// layout: global 0 is a mutable `i32` whose initial value is the lowest address of a data segment.
    pub fn get_shadow_stack_bytes(&self) -> usize {
        let data_start = self.data.iter().map(|&(address, _)| address as u64).min();
        match self.globals.first() {
            Some(&ParsedGlobal { value_type: ValType::I32, is_mutable: true, initial_bits })
                if data_start == Some(initial_bits) =>
            {
                initial_bits as usize
            }
            _ => 0,
        }
    }
}

/// Returns the bits of a validated constant expression, zero-extended.
fn evaluate_constant(expression: &ConstExpr) -> Result<u64, ModuleError> {
    use Operator::*;
    let mut operands: Vec<u64> = Vec::new();
    for operator in expression.get_operators_reader() {
        let operator = operator?;
        let mut apply = |operation: fn(u64, u64) -> u64| match (operands.pop(), operands.pop()) {
            (Some(right), Some(left)) => Ok(operation(left, right)),
            _ => Err(ModuleError::Invalid),
        };
        let bits = match operator {
            I32Const { value } => u64::from(value as u32),
            I64Const { value } => value as u64,
            F32Const { value } => u64::from(value.bits()),
            F64Const { value } => value.bits(),
            I32Add | I64Add => apply(u64::wrapping_add)?,
            I32Sub | I64Sub => apply(u64::wrapping_sub)?,
            I32Mul | I64Mul => apply(u64::wrapping_mul)?,
            End => break,
            _ => return Err(ModuleError::Invalid),
        };
        operands.push(if matches!(operator, I32Add | I32Sub | I32Mul) { u64::from(bits as u32) } else { bits });
    }
    operands.pop().ok_or(ModuleError::Invalid)
}

/// Truncates `name`, and escapes it without Unicode tables, which change between Rust versions.
fn escape_name(name: &str) -> String {
    name.as_bytes()[..name.len().min(80)].escape_ascii().to_string()
}
