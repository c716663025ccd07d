// The rules for known-bugs, whose scripts are plain JavaScript for Node.
import js from "@eslint/js";

// Some functions run in a page.
const names = [...Object.getOwnPropertyNames(globalThis), "document"];
const globals = Object.fromEntries(names.map((name) => [name, "readonly"]));
const rules = { "no-unused-vars": ["error", { varsIgnorePattern: "^_" }] };

export default [js.configs.recommended, { languageOptions: { globals }, rules }];
