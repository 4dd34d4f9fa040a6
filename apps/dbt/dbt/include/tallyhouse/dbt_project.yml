name: dbt_tallyhouse
config-version: 2
macro-paths: [macros]
