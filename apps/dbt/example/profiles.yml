tallyhouse:
  target: main
  outputs:
    main:
      type: tallyhouse
      urls: "{{ env_var('TALLYHOUSE_URLS').split(',') | as_native }}"
      tenant: "{{ env_var('TALLYHOUSE_TENANT') }}"
      client_id: "{{ env_var('TALLYHOUSE_CLIENT_ID') }}"
      client_secret: "{{ env_var('DBT_ENV_SECRET_TALLYHOUSE') }}"
      schema: marts
      threads: 4
