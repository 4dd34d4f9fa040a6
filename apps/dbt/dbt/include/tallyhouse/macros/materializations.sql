{# dbt's own materializations swap tables by two renames, between which a reader finds none. These replace in place. #}

{% materialization table, adapter='tallyhouse' %}
  {% set target = tallyhouse_start_build('table') %}
  {% do tallyhouse_replace(target) %}
  {{ return(tallyhouse_finish_build(target)) }}
{% endmaterialization %}

{% materialization view, adapter='tallyhouse' %}
  {% set target = tallyhouse_start_build('view') %}
  {% do tallyhouse_replace(target) %}
  {{ return(tallyhouse_finish_build(target)) }}
{% endmaterialization %}

{% materialization incremental, adapter='tallyhouse' %}
  {% set strategy = adapter.get_incremental_strategy_macro(context, config.get('incremental_strategy') or 'default') %}
  {# That strategy runs the query itself, and needs only its columns. A staging table would consume every row in each run. #}
  {% set stages_rows = config.get('incremental_strategy') != 'new_rows' %}
  {% if stages_rows and modules.re.search("(?i)(?<![\\w.])consumed\\s*[(]\\s*'", sql) %}
    {% do exceptions.raise_compiler_error("A model that uses new_rows() or consumed() needs incremental_strategy='new_rows'") %}
  {% endif %}
  {% set existing = load_cached_relation(this) %}
  {# A retry asks for a full refresh with the first batch that had failed, though earlier ones have landed. #}
  {% set refreshes = should_full_refresh() and not config.model.previous_batch_results %}
  {% set replaces = existing is none or not existing.is_table or refreshes %}
  {% if not replaces and tallyhouse_retry_skips_write() %}
    {% call noop_statement('main', 'OK 0') %}{{ sql }}{% endcall %}
    {{ return(tallyhouse_finish_build(existing)) }}
  {% endif %}
  {% set target = tallyhouse_start_build('table') %}
  {% if replaces %}
    {% do adapter.note_landing(model.unique_id, can_be_undone=false) %}
    {% do tallyhouse_replace(target) %}
  {% else %}
    {% set increment = make_temp_relation(target) %}
    {% do run_query(get_create_table_as_sql(true, increment, sql if stages_rows else 'select * from (\n' ~ sql ~ '\n) limit 0')) %}
    {% set on_change = incremental_validate_on_schema_change(config.get('on_schema_change')) %}
    {% set changes = check_for_schema_changes(increment, target) if on_change == 'sync_all_columns' %}
    {% if changes %}
      {# Columns are dropped only once the new rows have landed. #}
      {% do sync_column_schemas(on_change, target, dict(changes, target_not_in_source=[])) %}
    {% endif %}
    {% set columns = changes['source_columns'] if changes else process_schema_changes(on_change, increment, target) %}
    {% set change = strategy({
      'target_relation': target,
      'temp_relation': increment,
      'sql': sql,
      'unique_key': config.get('unique_key'),
      'dest_columns': columns or adapter.get_columns_in_relation(target),
      'incremental_predicates': config.get('predicates') or config.get('incremental_predicates'),
    }) %}
    {% do tallyhouse_refuse_rounding(increment, target) if stages_rows %}
    {% do adapter.note_landing(model.unique_id, can_be_undone=true) %}
    {% call statement('main') %}{{ change }}{% endcall %}
    {% if changes %}
      {% do adapter.drop_unused_columns(target, changes['target_not_in_source']) %}
    {% endif %}
    {% do adapter.drop_relation(increment) %}
  {% endif %}
  {{ return(tallyhouse_finish_build(target)) }}
{% endmaterialization %}

{% macro tallyhouse_start_build(type) %}
  {% if config.get('grants') %}
    {% do exceptions.raise_compiler_error("Tallyhouse keeps grants on credentials, so a model cannot have any") %}
  {% endif %}
  {% do adapter.note_hooks_of(this.identifier if config.get('incremental_strategy') == 'new_rows' else none) %}
  {{ run_hooks(pre_hooks, inside_transaction=false) }}
  {{ run_hooks(pre_hooks, inside_transaction=true) }}
  {% do adapter.note_hooks_of(none) %}
  {{ return(this.incorporate(type=type)) }}
{% endmacro %}

{# A table and a view cannot replace each other, so the new one is built aside before the old one goes. #}
{% macro tallyhouse_replace(target) %}
  {% set existing = load_cached_relation(target) %}
  {% set changes_kind = existing is not none and existing.type != target.type %}
  {% set built = make_temp_relation(target) if changes_kind else target %}
  {% call statement('main') %}
    {{ get_create_table_as_sql(false, built, sql) if target.is_table else get_create_view_as_sql(built, sql) }}
  {% endcall %}
  {% if changes_kind %}
    {% do adapter.replace_relation(existing, built, target) %}
  {% endif %}
{% endmacro %}

{% macro tallyhouse_finish_build(target) %}
  {% do persist_docs(target, model, for_columns=target.is_table) %}
  {% do adapter.note_hooks_of(this.identifier if config.get('incremental_strategy') == 'new_rows' else none) %}
  {{ run_hooks(post_hooks, inside_transaction=true) }}
  {% do adapter.commit() %}
  {{ run_hooks(post_hooks, inside_transaction=false) }}
  {% do adapter.note_hooks_of(none) %}
  {{ return({'relations': [target]}) }}
{% endmacro %}
