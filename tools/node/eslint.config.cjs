const js = require("@eslint/js");
const globals = require("globals");

module.exports = [
  { ignores: ["bin/", "dist/"] },
  js.configs.recommended,
  { languageOptions: { globals: globals.browser } },
  // Tests run under Node.js, and pass functions to a browser.
  { files: ["**/*.cjs"], languageOptions: { globals: globals.node } },
];
