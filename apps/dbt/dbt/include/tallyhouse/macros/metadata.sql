{% macro tallyhouse__list_schemas(database) %}
  {{ return(run_query('select schema_name from information_schema.schemata')) }}
{% endmacro %}

{% macro tallyhouse__check_schema_exists(information_schema, schema) %}
  {% set query = 'select count(*) from information_schema.schemata where schema_name = ' ~ tallyhouse_string(schema) %}
  {{ return(run_query(query)) }}
{% endmacro %}

{# Names leave the database out, so whichever one a model names has the tenant's tables. #}
{% macro tallyhouse__list_relations_without_caching(schema_relation) %}
  {% set query %}
    select {{ tallyhouse_string(schema_relation.database) }} as table_database,
      table_name, table_schema, if(table_type = 'VIEW', 'view', 'table') as kind
    from information_schema.tables
    where table_schema = {{ tallyhouse_string(schema_relation.stored('schema')) }}
  {% endset %}
  {{ return(run_query(query)) }}
{% endmacro %}

{# As SQL does, it tries a name as written first. #}
{% macro tallyhouse__get_columns_in_relation(relation) %}
  {% set schema, name = tallyhouse_string(relation.schema), tallyhouse_string(relation.identifier) %}
  {% set query %}
    select column_name, data_type
    from information_schema.columns
    where table_schema in ({{ schema }}, {{ tallyhouse_string(relation.stored('schema')) }})
      and table_name in ({{ name }}, {{ tallyhouse_string(relation.stored('identifier')) }})
    qualify rank() over (order by table_schema <> {{ schema }}, table_name <> {{ name }}) = 1
    order by ordinal_position
  {% endset %}
  {{ return(sql_convert_columns_in_relation(run_query(query))) }}
{% endmacro %}

{% macro tallyhouse__get_catalog(information_schema, schemas) %}
  {% set query %}
    with remarks as (
      select nspname as table_schema, relname as table_name, description as table_comment
      from pg_class
      join pg_namespace on pg_namespace.oid = relnamespace
      join pg_description on objoid = pg_class.oid and objsubid = 0
    )
    select table_catalog as table_database, table_schema, table_name, table_type, table_comment,
      column_name, ordinal_position as column_index, data_type as column_type, column_comment,
      table_catalog as table_owner
    from information_schema.tables
    join information_schema.columns using (table_catalog, table_schema, table_name)
    left join remarks using (table_schema, table_name)
    where lower(table_schema) in (
      {%- for schema in schemas %}{{ tallyhouse_string(schema | lower) }}{{ ', ' if not loop.last }}{% endfor -%}
    )
  {% endset %}
  {{ return(run_query(query)) }}
{% endmacro %}
