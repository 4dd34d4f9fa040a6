name: product_analytics
config-version: 2
profile: tallyhouse

flags:
  send_anonymous_usage_stats: false

models:
  +persist_docs: {relation: true, columns: true}
