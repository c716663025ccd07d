// The rules for crates/ssc-cli/src/dashboard, which is plain JavaScript. tsc finds its undefined names.
import js from "@eslint/js";
import { htmlRules } from "./eslint.config.js";

export default [js.configs.recommended, { rules: { "no-undef": "off", ...htmlRules } }];
